// Building and updating the page. Strings only ever become text nodes or attribute values.

const SVG_TAGS = new Set(["svg", "path"]);
const HANDLERS = ["onclick", "onsubmit", "onchange", "oninput"];
/** These hold a user's text for its own sake, so it is left as it is. */
const VERBATIM = ["textarea", "pre"];
/** The characters that change the direction of all that follows them. */
const TURNS = /[\u202a-\u202e\u2066-\u2069]/g;

/** Makes an element from a tag such as `div.card.wide`, optional attributes, and children. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (HANDLERS.includes(name)) element[name] = value;
    else if (name === "style") Object.assign(element.style, value);
    else if (isShown(value)) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...flatten(children).map((it) => (VERBATIM.includes(selector) ? it : plain(it))));
  return element;
}

/** Makes `parent` hold `children`, keeping the nodes it can, and so focus, typing and selection. */
export function patch(parent, children) {
  const wanted = flatten([children]).map((child) =>
    child instanceof Node ? child : new Text(child),
  );
  wanted.forEach((fresh, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(fresh);
    else if (kindOf(old) !== kindOf(fresh)) old.replaceWith(fresh);
    else if (old instanceof Element) patchElement(old, fresh);
    else if (old.data !== fresh.data) old.data = fresh.data;
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function patchElement(old, fresh) {
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (value === old.getAttribute(name)) continue;
    // The content security policy allows styles set through the object model only.
    if (name === "style") old.style.cssText = fresh.style.cssText;
    else if (value === null) old.removeAttribute(name);
    else old.setAttribute(name, value);
  }
  for (const name of HANDLERS) old[name] = fresh[name];
  patch(old, [...fresh.childNodes]);
}

/** Spells out the characters with which a name could reverse the sentence around it. */
function plain(child) {
  const spelled = (turn) => `\\u{${turn.charCodeAt(0).toString(16)}}`;
  return typeof child === "string" ? child.replace(TURNS, spelled) : child;
}

function isShown(value) {
  return value !== null && value !== undefined && value !== false;
}

function flatten(children) {
  return children.flat(Infinity).filter(isShown);
}

function kindOf(node) {
  return `${node.nodeName}.${node.classList?.[0]}`;
}
