// What a withdrawal, a revision or an edition means for the results that are derived from it.

import assert from "node:assert/strict";
import { ESTIMATES, browserTest, caughtUp, fleet, follow, sees, shell, visit } from "./rig.js";

async function planner(rig) {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const { corvid, ask } = shell(rig, home);
  await caughtUp(corvid);
  const submit = (name, blocks, ...options) => {
    const tasks = blocks.map((block) => ({ ...ESTIMATES, ...block }));
    corvid("submit", rig.file("plan.json", JSON.stringify({ name, tasks })), ...options);
  };
  return { corvid, ask, submit, address };
}

async function download(page, button) {
  const downloaded = page.waitForEvent("download");
  await page.getByRole("button", { name: button, exact: true }).click();
  await downloaded;
  return page.locator("#status p", { hasText: "Downloaded" }).textContent();
}

browserTest("a plan that is built on a withdrawn result is not all accepted", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  submit("survey", [{ name: "map" }]);
  submit("paper", [
    { name: "figure", inputs: ["map"] },
    { name: "text", inputs: ["figure"] },
  ]);
  corvid("wait", "paper");
  corvid("withdraw", "survey", "--reason", "dust");
  const page = await rig.open(address);
  await page.getByRole("row", { name: /^paper .* 2 withdrawn/ }).waitFor();
  await sees(page, /Withdrawn\s*3/, "withdrawn-plans");
  await follow(page, "paper");
  await sees(page, /Withdrawn\s*2/, "withdrawn-plan");
  assert.equal(await page.getByText("all accepted").count(), 0);
});

browserTest("a result that reads a replaced one says so, and so do downloads", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  submit("p", [{ name: "a/1", args: ["old"] }]);
  corvid("wait", "p");
  submit("p", [{ name: "a/1", args: ["new"] }], "--revises", "p");
  submit("q", [{ name: "b", inputs: ["a/1"] }]);
  corvid("wait", "q");
  const page = await rig.open(address);
  await page.getByRole("row", { name: /^q .* 1 built on a replaced result/ }).waitFor();
  await visit(page, "b");
  await page.locator(".badge", { hasText: "outdated" }).first().waitFor();
  await sees(page, "It is built on a/1, which a revision has replaced", "outdated");
  assert.match(await download(page, "Download anyway"), /built on a\/1, which a revision/);
  await page.getByRole("button", { name: "Dismiss" }).click();
  await visit(page, "a/1");
  await sees(page, "A revision has replaced it.");
  assert.match(await download(page, "Download anyway"), /A revision has replaced it/);
});

browserTest("an edition does not lead the plans, and says what it is", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  submit("survey", [{ name: "map", inputs: ["raw/{1..2}"], gather: true }]);
  corvid("put", "raw/1", rig.file("frame", "one"));
  const { name } = JSON.parse(corvid("edition", "map", "--json"));
  corvid("wait", "survey@e1");
  corvid("put", "raw/2", rig.file("frame", "two"));
  corvid("wait", "survey");
  const page = await rig.open(address);
  await page.getByRole("row", { name: /^survey@e1\s*edition/ }).waitFor();
  assert.equal(await page.locator(".card h2").first().textContent(), "survey");
  await page.locator(".tile", { hasText: /^Accepted1of 1 task/ }).waitFor();
  await follow(page, "survey@e1");
  await sees(page, "This is only an edition", "edition-plan");
  await follow(page, name);
  assert.match(await download(page, "Download"), /only an edition of map/);
});

browserTest("a plan's record has its revisions, and the orders on their tasks", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  const file = (word) => [{ name: "a", args: [word], inputs: ["raw/never"] }];
  submit("p", file("first"));
  submit("q", [{ name: "b", inputs: ["a"] }]);
  submit("p", file("second"), "--revises", "p", "--author", "ada");
  corvid("amend", "p", "--priority", "8", "--author", "bo");
  submit("p", file("third"), "--revises", "p", "--author", "cy");
  corvid("cancel", "p", "--author", "di");
  const page = await rig.open(address);
  await follow(page, "p");
  await sees(page, "revised as p@r1 by ada");
  await sees(page, "1 task of p@r1 given priority 8 by bo");
  await sees(page, "1 task of p@r2 cancelled by di", "record");
  await follow(page, "Plans");
  await follow(page, "q");
  await sees(page, "revised as p@r2 by cy");
  assert.equal(await page.getByText("cancelled by di").count(), 0);
});

browserTest("a plan's page names the sealed data that lies past its range", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  for (const frame of [1, 2, 3]) corvid("put", `raw/${frame}`, rig.file("frame", `${frame}`));
  corvid("seal", "raw/");
  submit("p", [{ name: "map", inputs: ["raw/{1..2}"] }]);
  const page = await rig.open(address);
  await follow(page, "p");
  await sees(
    page,
    "No task reads 1 sealed name outside the plan's ranges, such as raw/3",
    "unread",
  );
});

browserTest("each page says how a withdrawal bears on its task", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  const outputs = { a: { size: "1 kB" }, b: { size: "1 kB" } };
  submit("p", [{ name: "mesh", outputs, output_size: undefined }]);
  submit("q", [{ name: "note", inputs: ["mesh/a", "raw/never"] }]);
  corvid("wait", "p");
  corvid("withdraw", "p", "--reason", "dust");
  const page = await rig.open(address);
  await visit(page, "mesh");
  await sees(page, "All of them are withdrawn.");
  await visit(page, "note");
  await sees(page, "note depends on mesh/a, which is withdrawn");
});

browserTest("a result that reads an edition says so", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  submit("survey", [{ name: "map", inputs: ["raw/{1..2}"], gather: true }]);
  corvid("put", "raw/1", rig.file("frame", "one"));
  const { name } = JSON.parse(corvid("edition", "map", "--json"));
  submit("paper", [{ name: "figure", inputs: [name] }]);
  corvid("wait", "paper");
  corvid("cancel", "survey");
  const page = await rig.open(address);
  await follow(page, "survey@e1");
  await sees(page, "This is only an edition");
  assert.equal(await page.getByText("still runs").count(), 0);
  await visit(page, "figure");
  await sees(page, `It reads ${name}, which is only an edition of map.`);
});

browserTest("a dropped result is not said to have been replaced", async (rig) => {
  const { corvid, submit, address } = await planner(rig);
  submit("p", [{ name: "a" }, { name: "b", args: ["old"] }]);
  corvid("wait", "p");
  submit("p", [{ name: "b", args: ["new"] }], "--revises", "p");
  const page = await rig.open(address);
  await visit(page, "a");
  await sees(page, "A revision has dropped it.");
  assert.deepEqual(await page.locator(".badge").allTextContents(), ["dropped", "dropped"]);
  assert.match(await download(page, "Download anyway"), /A revision has dropped it/);
});
