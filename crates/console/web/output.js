// Showing a dataset's bytes. They become a picture or text, and never a document.

import { h } from "./dom.js";
import { act } from "./parts.js";
import { size } from "./words.js";

const MOST_IMAGE_BYTES = 32e6;
const MOST_TEXT_BYTES = 64e3;
const MOST_DOWNLOAD_BYTES = 500e6;
const KEPT_PREVIEWS = 16;
// SVG is left out: it can hold scripts, so it is shown as text.
const IMAGE_TYPES = [
  [/^\x89PNG\r\n/, "image/png"],
  [/^\xff\xd8\xff/, "image/jpeg"],
  [/^GIF8[79]a/, "image/gif"],
  [/^RIFF.{4}WEBP/s, "image/webp"],
];

/** What `corvid get` says of a dataset, by the header that marks it. */
const NOTES = {
  provisional: "It is provisional: these bytes are not accepted.",
  uncompared: "It has yet to be compared with a result accepted elsewhere.",
  withdrawn: "It is withdrawn.",
  flagged: "It is flagged.",
  "in-doubt": "It is in doubt: only a faulty node has made it, or what it was built on.",
  revised: "A revision has replaced it.",
  outdated: "It is built on a result that a revision has replaced.",
};

const previews = new Map();

/** Each dataset is read once, however often the view is loaded. */
export async function preview(source, dataset) {
  if (dataset.empty) return h("p.note", "No program ran, so there is nothing to show.");
  if (dataset.tree) return h("p.note", "A folder of files. The download is its tar archive.");
  const key = dataset.hash ?? dataset.name;
  if (!previews.has(key)) {
    previews.set(key, await sample(await source.read(dataset)));
    if (previews.size > KEPT_PREVIEWS) {
      const [[oldest, { url }]] = previews;
      URL.revokeObjectURL(url);
      previews.delete(oldest);
    }
  }
  const { url, text, note } = previews.get(key);
  return [
    url && h("img.output", { src: url, alt: `The picture ${dataset.name}` }),
    text && h("pre", { tabindex: 0 }, text),
    note && h("p.note", note),
  ];
}

/** A node that has begun an answer has no way to give a cause. */
function brokeOff() {
  throw new Error("the bytes broke off, as they do if the node stops or finds its copy damaged");
}

async function sample(response) {
  const length = Number(response.headers.get("content-length"));
  if (!length) return { note: "It is empty." };
  const reader = response.body.getReader();
  const chunks = [];
  let have = 0;
  const readTo = async (wanted) => {
    while (have < Math.min(wanted, length)) {
      const { value } = await reader.read().catch(brokeOff);
      chunks.push(value);
      have += value.length;
    }
    return new Blob(chunks);
  };
  const head = new Uint8Array(
    await (await readTo(MOST_TEXT_BYTES)).slice(0, MOST_TEXT_BYTES).arrayBuffer(),
  );
  const [, type] =
    IMAGE_TYPES.find(([magic]) => magic.test(String.fromCharCode(...head.slice(0, 12)))) ?? [];
  if (type && length <= MOST_IMAGE_BYTES) {
    return { url: URL.createObjectURL(new Blob([await readTo(length)], { type })) };
  }
  await reader.cancel();
  if (type) return { note: `Pictures over ${size(MOST_IMAGE_BYTES)} are not shown.` };
  if (head.includes(0)) return { note: "It is neither text nor a picture." };
  const note = length > head.length && `The first ${size(head.length)} of ${size(length)}.`;
  return { text: new TextDecoder().decode(head), note };
}

function aboutWithdrawal({ name, withdrawn: { result, reason, successor } }) {
  const through = name.startsWith(`${result}@`) ? "is derived from" : "was built on";
  const subject = result === name ? "It" : `It ${through} ${result}, which`;
  return `${subject} is withdrawn (${reason})${successor ? `; use ${successor} instead` : ""}.`;
}

function aboutRevision({ dropped }) {
  return dropped ? "A revision has dropped it." : NOTES.revised;
}

/** What a planner must know before using these bytes. */
export function warningsOf(dataset) {
  return [
    dataset.withdrawn && aboutWithdrawal(dataset),
    dataset.replaced && aboutRevision(dataset),
    dataset.outdated && `It ${dataset.outdated.text}.`,
  ].filter(Boolean);
}

/** The answer's headers decide, since the page may be older than a withdrawal or a revision. */
function notesOn(response, dataset) {
  const details = {
    withdrawn: dataset.withdrawn && aboutWithdrawal(dataset),
    revised: aboutRevision(dataset),
    outdated: dataset.outdated && `It ${dataset.outdated.text}.`,
  };
  const marks = Object.keys(NOTES).filter((it) => response.headers.get(`corvid-${it}`) === "true");
  return marks.map((mark) => details[mark] || NOTES[mark]);
}

/**
 * A file's name cannot hold folders, and its last part alone is often shared by many datasets. The tags
 * of an edition or revision go before the extension.
 */
function fileName({ name, origin, tree }) {
  const tagged = /(\.[^./@]+)((?:@[0-9a-f]{8})+)$/;
  const ordered = origin === "result" ? name.replace(tagged, "$2$1") : name;
  return ordered.replaceAll("/", "_") + (tree ? ".tar" : "");
}

/** `editionOf` names the full result, if this is only an edition. */
export function downloadButton(source, dataset, editionOf) {
  // Its bytes are only a marker.
  if (dataset.empty) return null;
  if (dataset.size > MOST_DOWNLOAD_BYTES)
    return h("span.note", "Use corvid get for a dataset of this size.");
  const download = async () => {
    const response = await source.read(dataset, true);
    const bytes = await response.blob().catch(brokeOff);
    const url = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
    h("a", { href: url, download: fileName(dataset) }).click();
    URL.revokeObjectURL(url);
    const partial = editionOf ? [`It is only an edition of ${editionOf}.`] : [];
    return [`Downloaded ${size(bytes.size)}.`, ...partial, ...notesOn(response, dataset)].join(" ");
  };
  return h(
    "button",
    { onclick: () => act(download) },
    warningsOf(dataset).length ? "Download anyway" : "Download",
  );
}
