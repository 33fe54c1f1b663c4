// Real corvid processes and a real browser, for the tests and the timings.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as pause } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
const CORVID =
  process.env.CORVID ?? join(process.env.CARGO_TARGET_DIR ?? join(ROOT, "target"), "debug/corvid");
const PATIENCE_MS = Number(process.env.PATIENCE_S ?? 120) * 1000;
/** A loopback address of this process's own, so that no other takes a port while its node is down. */
const HOST = `127.${64 | (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;

export async function until(goal, look) {
  for (const began = Date.now(); Date.now() - began < PATIENCE_MS; await pause(50)) {
    const found = look();
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${goal}`);
}

export class Rig {
  dir = mkdtempSync(join(tmpdir(), "corvid-console-"));
  /** Script errors, breaches of the security policy, alerts, and requests to other origins. */
  mishaps = [];
  #children = [];

  file(name, contents) {
    writeFileSync(join(this.dir, name), contents);
    return join(this.dir, name);
  }

  corvid(...args) {
    return execFileSync(CORVID, args, { cwd: this.dir, encoding: "utf8", stdio: "pipe" }).trim();
  }

  start(...args) {
    const child = spawn(CORVID, args, { cwd: this.dir, stdio: ["ignore", "pipe", "ignore"] });
    Object.assign(child, { said: "", ended: once(child, "exit") });
    child.stdout.on("data", (text) => (child.said += text));
    this.#children.push(child);
    return child;
  }

  /** Makes a fleet with the synthetic kind `k`, and `broken`, which fails. The named nodes dial only each other, on free ports. */
  async init(nodes, names) {
    const fleet = this.file(
      "fleet.toml",
      `name = "test"\nmax_drift_ppm = 200\n${nodes}[kind.k]\nsynthetic = true\n[kind.broken]\ncommand = ["false"]\n`,
    );
    this.corvid("init", fleet, "--dir", "fleet", "--time-scale", "60");
    const servers = names.flatMap(() => [createServer(), createServer()]);
    await Promise.all(servers.map((server) => once(server.listen(0, HOST), "listening")));
    const addresses = servers.map((server) => `"${HOST}:${server.address().port}"`);
    servers.forEach((server) => server.close());
    return names.map((name, place) => {
      const path = `fleet/nodes/${name}/node.toml`;
      const own = addresses.slice(2 * place);
      const [settings] = readFileSync(join(this.dir, path), "utf8").split("[peers]");
      const peers = names.flatMap((peer, at) =>
        peer === name ? [] : `${peer} = ${addresses[2 * at]}\n`,
      );
      return this.file(
        path,
        `${settings.replace(/"127\S+"/g, () => own.shift())}[peers]\n${peers.join("")}`,
      );
    });
  }

  /** Starts a node of a fleet that `init` made, and gives its console's address. */
  async node(dir) {
    const child = this.start("node", dir);
    const address = await until(`${dir} to answer`, () => {
      try {
        return this.corvid("console", "--node", dir);
      } catch {
        return null;
      }
    });
    return { child, address };
  }

  async open(address) {
    this.browser ??= await chromium.launch({
      executablePath:
        process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
      args: ["--disable-gpu", "--disable-quic"],
    });
    const page = await this.browser.newPage({ viewport: { width: 1280, height: 860 } });
    const home = address.split("#")[0];
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.mishaps.push(error.stack));
    page.on("dialog", (dialog) => this.mishaps.push(`a script said ${dialog.message()}`));
    page.on("console", (message) => {
      const refused = message.text().startsWith("Failed to load resource");
      if (message.type() === "error" && !refused) this.mishaps.push(message.text());
    });
    page.on("request", (request) => {
      if (
        !request
          .url()
          .replace(/^blob:/, "")
          .startsWith(home)
      )
        this.mishaps.push(`it loaded ${request.url()}`);
    });
    await page.goto(address);
    return page;
  }

  async close() {
    await this.browser?.close();
    this.#children.forEach((child) => child.kill("SIGINT"));
    await Promise.all(this.#children.map((child) => child.ended));
    rmSync(this.dir, { recursive: true });
  }
}

/** Waits until the page shows this text. With $SHOTS set, `shot` also saves a picture there. */
export async function sees(page, text, shot) {
  await page.getByText(text).first().waitFor();
  if (shot && process.env.SHOTS)
    await page.screenshot({ path: join(process.env.SHOTS, `${shot}.png`), fullPage: true });
}

export function follow(page, name) {
  return page.getByRole("link", { name, exact: true }).first().click();
}

export function visit(page, name) {
  return page.evaluate((name) => (location.hash = `#/task?${new URLSearchParams({ name })}`), name);
}

export function browserTest(title, body) {
  test(title, async (t) => {
    const rig = new Rig();
    t.after(() => rig.close());
    await body(rig).catch(async (error) => {
      for (const page of rig.browser?.contexts().flatMap((it) => it.pages()) ?? [])
        t.diagnostic(`${page.url()} shows: ${await page.locator("body").innerText()}`);
      throw error;
    });
    assert.deepEqual(rig.mishaps, []);
  });
}

/** Gives the order behind a button, through a dialog that must ask about this many tasks. */
export async function order(page, button, question) {
  await page.getByRole("button", { name: `${button}…` }).click();
  await page.getByRole("dialog").getByRole("button", { name: question, exact: true }).click();
}

export const ESTIMATES = { kind: "k", runtime: "1s", output_size: "1 kB", deadline: "9h" };

export function rovers(count) {
  return `[[node]]\nname = "rover-{1..${count}}"\nrole = "rover"\nstorage = "1 GB"\nslots = 1\n`;
}

export function planFile(rig, ...blocks) {
  const tasks = blocks.map((block) => ({ ...ESTIMATES, ...block }));
  return rig.file("plan.json", JSON.stringify({ name: "sol", tasks }));
}

/** Starts the first `running` of `count` rovers, and gives their folders and processes. */
export async function fleet(rig, count, running) {
  const names = Array.from({ length: running }, (_, place) => `rover-${place + 1}`);
  const folders = await rig.init(rovers(count), names);
  const nodes = [];
  for (const folder of folders) nodes.push(await rig.node(folder));
  return [folders[0], nodes];
}

/** Commands on one node, and their answers. */
export function shell(rig, node) {
  const corvid = (...args) => rig.corvid(...args, "--node", node);
  return { corvid, ask: (...args) => JSON.parse(corvid(...args, "--stale", "--json")).answer };
}

export async function kill({ child }) {
  child.kill("SIGKILL");
  await child.ended;
}

export function caughtUp(corvid) {
  return until(
    "the node to catch up",
    () => JSON.parse(corvid("status", "--stale", "--json")).as_of.caught_up,
  );
}
