import { browserTest, fleet, follow, planFile, rovers, sees, visit } from "./rig.js";

const DESKS = `[[node]]\nname = "desk-{1..2}"\nrole = "lander"\nstorage = "1 GB"\nslots = 0\n`;

browserTest("an outlook that cannot be told is not shown as a miss", async (rig) => {
  const [home, other] = await rig.init(DESKS + rovers(2), ["desk-1", "desk-2"]);
  const { address } = await rig.node(home);
  await rig.node(other);
  rig.corvid("submit", planFile(rig, { name: "a/{1..3}" }), "--node", home);
  const page = await rig.open(address);
  await sees(page, "cannot tell of 3");
  await follow(page, "sol");
  await sees(page, "Cannot tell of 3 tasks: the forecast does not say", "cannot-tell");
});

browserTest("a task's outputs lead to each other", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const outputs = { preview: { size: "1 kB" }, cloud: { size: "9 kB", send: "on-request" } };
  const plan = planFile(rig, { name: "mesh", output_size: undefined, outputs });
  rig.corvid("submit", plan, "--node", home);
  rig.corvid("wait", "sol", "--node", home);
  const page = await rig.open(address);
  await follow(page, "sol");
  await page.getByRole("row", { name: /^mesh\/cloud ?on request/ }).waitFor();
  await visit(page, "mesh");
  await sees(page, "A task with several outputs");
  await follow(page, "mesh/preview");
  await sees(page, "mesh/preview is accepted", "outputs");
  await follow(page, "mesh/cloud");
  await sees(page, "mesh/cloud is accepted");
});

browserTest("a waiting gather gives an edition at a click", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const plan = planFile(rig, { name: "map", inputs: ["raw/{1..3}"], gather: true });
  rig.corvid("submit", plan, "--node", home);
  rig.corvid("put", "raw/1", rig.file("frame", "one"), "--node", home);
  const page = await rig.open(address);
  await follow(page, "sol");
  await follow(page, "map");
  await page.getByRole("button", { name: "Make one now" }).click();
  const row = page.getByRole("row", { name: /^map@.* accepted 1 of 3 .* raw\/2 and raw\/3/ });
  await row.waitFor();
  await sees(page, "it has 1 edition", "editions");
  await row.getByRole("link").click();
  await sees(page, /map@\w+ is accepted/);
});

browserTest("a corrected plan is checked, submitted and followed as a revision", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const plan = (kind) =>
    planFile(rig, { name: "good" }, { name: "bad", kind }, { name: "last", inputs: ["bad"] });
  rig.corvid("submit", plan("broken"), "--node", home);
  rig.corvid("get", "good", "-o", "good", "--node", home);
  const page = await rig.open(address);
  await page.evaluate(() => (location.hash = "#/submit"));
  await page.getByLabel("Choose a file").setInputFiles(plan("k"));
  await page.getByLabel("Revises").fill("sol");
  await page.getByRole("button", { name: "Check" }).click();
  await sees(page, "1 kept, 2 to run; nothing was changed.");
  await page.getByRole("button", { name: "Submit" }).click();
  await follow(page, "sol@r1");
  await sees(page, "3 of 3 tasks accepted", "revised");
  await visit(page, "last");
  await page.getByRole("link", { name: /^last@/ }).click();
  await sees(page, /last@\w+ is accepted/, /Made\s*sol 0 \d\d:\d\d/);
});

browserTest("a task behind a closed gate is shown as empty, with the reason", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const when = { input: "score", field: "clay", above: 0.5 };
  rig.corvid("submit", planFile(rig, { name: "mesh", when }), "--node", home);
  const page = await rig.open(address);
  await visit(page, "mesh");
  await sees(page, "starts only if score finds that clay is above 0.5");
  rig.corvid("put", "score", rig.file("score", `{"clay": 0.1}`), "--node", home);
  await sees(page, "empty because score did not find that clay is above 0.5");
  await sees(page, "No program ran", "empty");
  await follow(page, "Back to its plan");
  await page.getByRole("row", { name: /^mesh ?empty/ }).waitFor();
});
