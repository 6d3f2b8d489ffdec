// Two dispatchers work one queue from their own devices, with hasty hands and through a restart.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Cove, QUAY } from "./cove.js";
import { HARBOR } from "./programs.js";
import { LAPTOP, PHONE, Screen, launch } from "./screen.js";
import { stepper } from "./story.js";

const FORMULA = `=HYPERLINK("x");+1, "año"`;

/** A dispatcher's app and page. */
class Dispatcher {
  /** @type {(cove: Cove, browser: import("playwright-core").Browser, name: string) => Promise<Dispatcher>} */
  static async arrive(cove, browser, name) {
    const { link, stop } = await cove.startApp(name);
    const dispatcher = new Dispatcher(await Screen.open(browser, link, LAPTOP), stop);
    await dispatcher.show("New");
    return dispatcher;
  }

  /**
   * @param {Screen} screen
   * @param {() => Promise<void>} stopApp
   */
  constructor(screen, stopApp) {
    this.screen = screen;
    this.stopApp = stopApp;
    this.panel = screen.page.locator("#prompt");
    this.rows = screen.list.locator(".row");
  }

  /** @param {string} filter */
  show(filter) {
    return this.screen.click(this.screen.page.locator("#filters").getByRole("button", { name: filter }));
  }

  /** @param {(string | RegExp)[]} texts */
  row(...texts) {
    return texts.reduce((rows, hasText) => rows.filter({ hasText }), this.rows);
  }

  /** @param {string} words */
  async open(words) {
    await this.screen.click(this.row(words));
    await this.panel.getByText(words).waitFor();
  }

  /** @param {string} name */
  button(name) {
    return this.panel.getByRole("button", { name, exact: true });
  }

  async hearsAlarmGoOn() {
    for (let times = 0; times < 2; times++) {
      await this.screen.signals();
      await this.screen.isSignalled(/siren/);
    }
  }

  async hearsNothing() {
    await this.screen.signals();
    await this.screen.page.waitForTimeout(5000);
    assert.deepEqual(await this.screen.signals(), []);
  }
}

test("a desk with two dispatchers", { timeout: 900_000 }, async (context) => {
  const [cove, browser] = [new Cove(), await launch()];
  context.after(() => Promise.all([browser.close(), cove.close()]));
  await cove.setUp();
  const step = stepper(context, browser);
  ["Rosa Díaz", "Bo", "Cy", "Eve"].forEach((name) => cove.settle(name));
  const geolocation = { latitude: QUAY.latitude - 0.009, longitude: QUAY.longitude, accuracy: 15 };
  const rosa = await Screen.open(browser, (await cove.startApp("Rosa Díaz")).link, {
    ...PHONE,
    geolocation,
    permissions: ["geolocation"],
  });
  const rosaIsTold = (/** @type {RegExp} */ text) => rosa.page.locator("#prompt").getByText(text).first().waitFor();

  await step("a caller's words outlast Escape and a reload, and a double click makes one call", async () => {
    await rosa.press("Emergency");
    await rosa.dialog.getByLabel("Emergency text").fill("Smoke from the mill");
    await rosa.page.keyboard.press("Escape");
    await rosa.page.waitForFunction(() => history.state.depth === 0);
    await rosa.page.reload();
    await rosa.press("Emergency");
    await rosa.dialog.getByText("Found").waitFor();
    await rosa.inspect("call-dialog");
    await rosa.dialog.getByRole("button", { name: "Send emergency text" }).dblclick();
    await rosaIsTold(/No desk has it yet/);
    // The conversation's lines are fetched after the prompt is drawn.
    await rosa.sees("Smoke from the mill");
    assert.equal(await rosa.thread.getByText("Smoke from the mill").count(), 1);
  });

  await step("while no dispatcher is on shift, she is told that nobody has been reached", async () => {
    await rosaIsTold(/Nobody reached yet/);
    await rosa.inspect("call-unanswered");
  });

  let [maria, dev] = await Promise.all(["Maria", "Dev"].map((name) => Dispatcher.arrive(cove, browser, name)));

  await step("both see the call, with her name and place", async () => {
    for (const each of [maria, dev]) await each.row("Rosa Díaz", "Smoke from the mill", "1 km south of quay").waitFor();
    await rosaIsTold(/No person has taken it yet/);
  });

  await step("the alarm sounds until somebody touches the page, or takes the calls", async () => {
    cove.script("Bo", "call", "--without-name", "--", FORMULA);
    await maria.hearsAlarmGoOn();
    await maria.row(/Unknown \w{6}/, "HYPERLINK", "Near quay, no position").waitFor();
    assert.match((await maria.rows.allInnerTexts()).join(), /Smoke from the mill.*HYPERLINK/s);
    await maria.screen.inspect("queue");
    await maria.open("Smoke from the mill");
    await Promise.all([maria.hearsNothing(), dev.hearsAlarmGoOn()]);
    await maria.button("Take the call").dblclick({ delay: 80 });
    const toast = maria.screen.page.getByText("Rosa Díaz: The call is yours.");
    await toast.waitFor();
    await maria.open("HYPERLINK");
    assert.equal(await toast.count(), 0);
    await maria.screen.click(maria.button("Take the call"));
    await dev.screen.page.getByRole("button", { name: "Taken 2" }).waitFor();
    await dev.hearsNothing();
    await rosaIsTold(/Maria has taken your call/);
  });

  await step("taking can be undone, and another's call is taken over only on purpose", async () => {
    await maria.screen.press("Undo");
    await dev.row("New", "HYPERLINK").waitFor();
    await dev.show("Taken");
    await dev.open("Smoke from the mill");
    await dev.panel.getByText(/Taken by Maria/).waitFor();
    assert.equal(await dev.button("Close the call").count(), 0);
    assert.throws(
      () => cove.script("Dev", "mark", "closed", String(JSON.parse(cove.script("Dev", "calls").split("\n")[0]).id)),
      /another dispatcher/,
    );
  });

  await step("a row shows the caller's first and newest words, and never a reply", async () => {
    await maria.open("Smoke from the mill");
    await maria.screen.say("Is anyone inside?");
    await rosa.sees("Maria", "Is anyone inside?");
    await Promise.all([
      maria.screen.sees("Is anyone inside?", "Delivered"),
      dev.screen.sees("Is anyone inside?", "Maria"),
    ]);
    await rosa.say("A child is inside");
    await dev.row("Taken by Maria ×2", "Smoke from the mill", "A child is inside").waitFor();
    await rosa.sees("A child is inside", "Shown at a desk");
    await rosaIsTold(/Maria has taken your call/);
    assert.equal(await maria.row("Is anyone inside?").count(), 0);
    await Promise.all([maria.screen.inspect("call-taken"), rosa.inspect("call-answered")]);
  });

  await step("the plot points out a caller, and a click on one opens their call", async () => {
    await maria.screen.click(maria.button("Plot"));
    const plot = maria.screen.dialog.getByRole("img", { name: "Plot of gateways and open calls: 2" });
    await plot.waitFor();
    await maria.screen.inspect("plot");
    await maria.screen.press("Close");
    await maria.open("HYPERLINK");
    await maria.screen.click(maria.button("Plot"));
    await plot.click();
    await maria.screen.dialog.waitFor({ state: "detached" });
    await maria.panel.getByText("HYPERLINK").waitFor();
  });

  await step("a desk that no call can reach says so, and two who take one call while cut off find out", async () => {
    await dev.show("New");
    await dev.open("HYPERLINK");
    await cove.stopNodes();
    for (const each of [maria, dev]) {
      await each.screen.isTold(/No gateway in reach/);
      await each.screen.click(each.button("Take the call"));
      await each.panel.getByText(/Yours/).waitFor();
    }
    await dev.screen.page.waitForFunction(() => document.title.startsWith("No calls can reach this desk"));
    await dev.hearsAlarmGoOn();

    await maria.screen.signals();
    await maria.stopApp();
    await maria.screen.page.waitForFunction(() => document.title.startsWith("No calls can reach this desk"));
    await maria.screen.page.close();
    cove.startNodes();
    maria = await Dispatcher.arrive(cove, browser, "Maria");
    for (const each of [maria, dev]) await each.row(/Taken twice: (Maria, Dev|Dev, Maria)/).waitFor();
    await maria.row("Yours ×2", "Smoke from the mill").waitFor();
    await dev.screen.inspect("call-contested");
    await dev.screen.click(dev.button("Keep it as mine"));
    await maria.show("Taken");
    await maria.row("Taken by Dev", "HYPERLINK").waitFor();
  });

  await step("closing is for all the words that were shown, and can be undone", async () => {
    await maria.open("Smoke from the mill");
    await maria.button("Close the call").dblclick({ delay: 80 });
    await rosaIsTold(/Maria has closed your call/);
    await maria.screen.press("Undo");
    await rosaIsTold(/Maria has taken your call/);
    await maria.screen.click(maria.button("Close the call"));
    await dev.show("Closed");
    await dev.row("Smoke from the mill", "A child is inside", "Closed by Maria").waitFor();
    assert.equal(await dev.rows.count(), 1);
    await dev.screen.inspect("closed");
  });

  await step("clearing a conversation leaves its calls in the log, which is safe in a spreadsheet", async () => {
    await maria.screen.press("Contact details");
    await maria.screen.press("Clear messages");
    await maria.screen.press("Clear");
    await maria.screen.thread.getByText("Is anyone inside?").waitFor({ state: "hidden" });
    await maria.show("Closed");
    const rows = readFileSync(await maria.screen.save("Export all as CSV"), "utf8").split("\r\n");
    assert.match(rows[0], /^\ufeff"written","arrived","state"/);
    assert.match(
      rows[1],
      /"handled","20.*"Rosa Díaz","quay","Smoke from the mill","","closed","Maria",41\.49\d+,-71\.(30|29)\d+,/,
    );
    assert.match(rows[2], /"open","","Unknown \w{6}",.*"'=HYPERLINK\(""x""\);'\+1, ""año""".*"taken","Dev"/);
    assert.match(rows[3], /A child is inside/);
    const [hers, his, later] = rows.slice(1).map((row) => row.split(",").at(-1));
    assert.ok(hers === later && hers !== his);
  });

  await step("the log tells apart the two halves of an hour that comes twice", async () => {
    const session = await maria.screen.page.context().newCDPSession(maria.screen.page);
    await session.send("Emulation.setTimezoneOverride", { timezoneId: "America/St_Johns" });
    const times = await maria.screen.page.evaluate(async (module) => {
      const { localTime } = await import(module);
      return ["04:20", "04:40"].map((time) => localTime(Date.parse(`2026-11-01T${time}Z`)));
    }, "./calls/log.js");
    assert.deepEqual(times, ["2026-11-01 01:50:00-02:30", "2026-11-01 01:10:00-03:30"]);
    await session.detach();
  });

  await step("an emergency text joins the queue, and a search finds calls by name and by words", async () => {
    cove.script("Cy", "send", "--to", "Dev", "--emergency", "--until", "delivered", "Cy at 9 Mill Road");
    await dev.show("New");
    await dev.open("Cy at 9 Mill Road");
    await dev.panel.getByText(/Other dispatchers don’t see/).waitFor();
    const search = dev.screen.page.getByRole("searchbox");
    await search.fill("child");
    await dev.row("Closed", "A child is inside").waitFor();
    await search.fill("rosa diaz");
    await dev.screen.list.getByRole("heading", { name: "Conversations" }).waitFor();
    assert.equal(await dev.row("Rosa Díaz").count(), 1);
  });

  await step("a caller reads the stage of what is open, after a second press and after a reopening", async () => {
    const press = async (/** @type {string} */ words) => {
      await rosa.press("Send an emergency text");
      await rosa.dialog.getByLabel("Emergency text").fill(words);
      await rosa.click(rosa.dialog.getByRole("button", { name: "Send emergency text" }));
      await rosa.sees(words, "Shown at a desk");
    };
    const mark = (/** @type {string} */ to, /** @type {string} */ words) => {
      const lines = cove.script("Maria", "calls", "--all").split("\n");
      cove.script("Maria", "mark", to, String(JSON.parse(lines.find((line) => line.includes(words)) ?? "").id));
    };
    await press("The fire is back");
    mark("taken", "The fire is back");
    await rosaIsTold(/Maria has taken your call/);
    await press("It has reached the barn");
    await rosaIsTold(/Maria has taken your call/);
    ["The fire is back", "It has reached the barn"].forEach((words) => mark("closed", words));
    await rosaIsTold(/Maria has closed your call/);
    mark("new", "The fire is back");
    await rosaIsTold(/No person has taken it yet/);
    await rosa.page.locator('.row .mark[title="Shown at a desk"]').waitFor({ state: "attached" });
  });

  await step("a question that has stood open takes over no later mark", async () => {
    const [id] = cove
      .script("Maria", "calls")
      .split("\n")
      .filter((line) => line.includes("The fire is back"))
      .map((line) => String(JSON.parse(line).id));
    cove.script("Maria", "mark", "taken", id);
    await dev.screen.page.getByRole("searchbox").fill("");
    await dev.show("Taken");
    await dev.open("The fire is back");
    await dev.screen.click(dev.button("Take over"));
    cove.script("Maria", "mark", "closed", id);
    await dev.row("The fire is back").waitFor({ state: "detached" });
    await dev.screen.dialog.getByRole("button", { name: "Take over" }).click();
    await dev.screen.page
      .getByText(/another dispatcher has this call now/i)
      .first()
      .waitFor();
    await dev.screen.page.keyboard.press("Escape");
    await rosaIsTold(/Maria has closed your call/);
  });

  await step("words after a close are a new call", async () => {
    await rosa.say("The roof has gone");
    await maria.show("New");
    await maria.open("The roof has gone");
    await maria.screen.click(maria.button("Take the call"));
    await rosaIsTold(/Maria has taken your call/);
  });

  await step("later words in the open conversation sound the alarm until somebody touches the page", async () => {
    await rosa.say("The wall is going");
    await maria.panel.getByText("The wall is going").waitFor();
    await maria.hearsAlarmGoOn();
    await maria.screen.page.keyboard.press("Shift");
    await maria.screen.page.waitForFunction(() => !document.title.startsWith("Emergency"));
    await maria.hearsNothing();
  });

  await step("words that can't reach whoever has the call are new, with the alarm", async () => {
    await maria.stopApp();
    await maria.screen.page.close();
    await dev.show("New");
    await rosa.say("We are in the field");
    await dev.row("New · Taken by Maria", "We are in the field").waitFor();
    await dev.hearsAlarmGoOn();
    maria = await Dispatcher.arrive(cove, browser, "Maria");
  });

  await step("a dispatcher is revoked alone", async () => {
    cove.run("region", "revoke", "cove.toml", "Dev", "--desk");
    cove.sign();
    cove.script("Maria", "--region", cove.plan, "publish");
    cove.script("Eve", "--region", cove.plan, "call", "A tree is on the house");
    await maria.show("New");
    await maria.row("Eve", "A tree is on the house").waitFor();
    await dev.screen.page.getByRole("searchbox").fill("");
    await dev.screen.page.locator("#filters").waitFor({ state: "hidden" });
    await dev.screen.page.getByText(/no longer listed as a dispatcher/).waitFor();
    assert.doesNotMatch(cove.script("Dev", "calls", "--all"), /A tree/);
    assert.deepEqual(
      [maria, dev].flatMap(({ screen }) => screen.faults),
      [],
    );
  });

  await step("a caller's new name changes none of her earlier rows in the log", async () => {
    await rosa.page.evaluate(
      async (module) => (await import(module)).ask("rename", { name: "Rosa Vega" }),
      "./backend.js",
    );
    await rosa.say("We are at the gate");
    await maria.row("Rosa Vega", "We are at the gate").waitFor();
    await maria.show("Closed");
    const log = readFileSync(await maria.screen.save("Export all as CSV"), "utf8");
    assert.match(log, /"Rosa Díaz","quay","Smoke from the mill".*"Rosa Vega","quay","We are at the gate"/s);
  });

  await step("a dispatcher's own calls leave the new ones in sight", async () => {
    for (const name of ["Fay", "Gus", "Hal", "Ida", "Jo"]) {
      cove.settle(name);
      cove.script(name, "call", `${name} is cut off`);
      await maria.show("New");
      await maria.open(`${name} is cut off`);
      await maria.screen.click(maria.button("Take the call"));
      await maria.row("Yours", `${name} is cut off`).waitFor();
    }
    await maria.screen.page.locator("#list-scroller").evaluate((list) => list.scrollTo(0, 0));
    const first = maria.screen.list.locator("div:has(h3:text('New calls')) > ul .row").first();
    assert.ok(await first.evaluate((row) => row.getBoundingClientRect().bottom <= innerHeight));
  });

  await step("later words that have reached no desk leave it said who has the call", async () => {
    await cove.stopNodes();
    await rosa.say("We can see your lights");
    await rosaIsTold(/Your latest words: Not sent yet/);
    await rosaIsTold(/Maria has taken your call/);
  });

  await step("a call that was waiting in a backup says that it may not have been sent", async () => {
    cove.script("Cy", "call", "--until", "waiting", "The cellar is full");
    for (const words of [
      ["Cy", "backup"],
      ["spare", "restore"],
    ])
      execFileSync(HARBOR, ["app", "--folder", ...words, "cy.backup"], { cwd: cove.folder, input: "correct horse" });
    const spare = await Screen.open(browser, (await cove.startApp("spare")).link, LAPTOP);
    await spare.click(spare.list.locator(".row").filter({ hasText: "The cellar is full" }));
    await spare.sees("The cellar is full", "May not have been sent");
  });
});
