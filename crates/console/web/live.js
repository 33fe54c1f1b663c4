// A running node, through its API.

const PATIENCE_MS = 30_000;

/** A call that gave no answer, with one of the API's codes or `unreachable`. */
export class Problem extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export class LiveNode {
  live = true;
  /** Whose knowledge the last answer was, and how old. */
  asOf = null;

  /** Moves a credential out of the address, where it could be bookmarked or read off a screen. */
  adoptCredential() {
    const credential = new URLSearchParams(location.hash.slice(1)).get("credential");
    if (credential === null) return;
    this.signIn(credential);
    history.replaceState(null, "", "#/");
  }

  signIn(credential) {
    sessionStorage.setItem("credential", credential.trim());
  }

  /** Asks for a view even of a node that is catching up, since the page says when it is. */
  async view(name, query = {}) {
    const { as_of, answer } = await (await this.#call(name, { ...query, stale: true })).json();
    this.asOf = as_of;
    return answer;
  }

  /** The body of the dataset with this name, and hash if one is given. */
  read({ name, hash }, patient = false) {
    const query = { name, hash, withdrawn: true, stale: true };
    return this.#call("data", query, patient ? { signal: null } : {});
  }

  async post(name, query, body) {
    const isFile = body instanceof Blob;
    const init = { method: "POST", body: isFile ? body : JSON.stringify(body) };
    return (await this.#call(name, query, init, isFile ? "text/plain" : "application/json")).json();
  }

  async #call(name, query, init, type) {
    const credential = sessionStorage.getItem("credential") ?? "";
    if (!/^[!-~]+$/.test(credential)) throw new Problem({ code: "unauthorized", message: "" });
    const headers = {
      authorization: `Bearer ${credential}`,
      "corvid-author": "the console",
      ...(type && { "content-type": type }),
    };
    const params = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
    const options = {
      headers,
      cache: "no-store",
      signal: AbortSignal.timeout(PATIENCE_MS),
      ...init,
    };
    const unreachable = () => ({ code: "unreachable", message: "the node does not answer" });
    const response = await fetch(`v1/${name}?${params}`, options).catch(() => null);
    if (response?.ok) return response;
    throw new Problem((await response?.json().catch(unreachable)) ?? unreachable());
  }
}
