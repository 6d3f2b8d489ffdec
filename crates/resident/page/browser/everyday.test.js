// What a resident expects of any messenger: drafts, unread marks, notifications, photos, and their language.

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { PHONE, Screen } from "./screen.js";
import { begin } from "./story.js";

const HEIC = readFileSync(join(import.meta.dirname, "../../engine/tests/red-and-blue.heic"));
const ARABIC = "نحن بخير، الماء عند الباب!";

test("a resident's day", { timeout: 900_000 }, async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "harbor-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const film = join(folder, "camera.y4m");
  const camera = ["--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${film}`];
  const { village, browser, step, settle, open } = await begin(context, camera);
  const [mine, ...theirs] = [settle("me", "Rosa Díaz"), settle("mum", "Mamá"), settle("samir", "سمير حداد")];
  theirs.forEach((card) => village.script("me", "add", card));
  const device = { ...PHONE, permissions: ["notifications", "camera", "clipboard-read", "clipboard-write"] };
  let app = await village.startApp("me");
  let me = await Screen.open(browser, app.link, device);
  const hear = (/** @type {string} */ who, /** @type {string[]} */ ...words) =>
    village.script(who, "send", "--to", mine, "--until", "delivered", ...words);
  const attention = () => JSON.parse(village.script("me", "status")).attention;
  const draft = () => me.page.getByRole("textbox", { name: "Message" });

  await step("a draft outlasts a reload at once, and then the app itself", async () => {
    await me.openChat("Mamá");
    await draft().fill("We need insulin for");
    await me.page.reload();
    await me.page.getByRole("heading", { name: "Mamá" }).waitFor();
    assert.equal(await draft().inputValue(), "We need insulin for");
    await app.stop();
    await me.isTold(/Not connected/);
    app = await village.startApp("me");
    me = await Screen.open(browser, app.link, device);
    await me.list.getByText("We need insulin for").waitFor();
    await me.openChat("Mamá");
    await me.press("Send");
    await me.sees("We need insulin for");
  });

  await step("mail in another conversation chimes, and shows on the way back", async () => {
    hear("samir", ARABIC);
    await me.page.getByRole("button", { name: "Back to conversations: 1 unread" }).waitFor();
    await me.isSignalled(/chime/);
    await me.inspect("elsewhere");
  });

  await step("a window without the focus notifies, and marks nothing as read", async () => {
    await me.setFocus(false);
    hear("mum", "¿Están bien?");
    await me.isSignalled(/New message from Mamá: ¿Están bien/);
    hear("mum", "--emergency", "Me caí en la cocina");
    await me.isSignalled(/Emergency from Mamá/);
    await me.isSignalled(/siren/);
    await me.sees("2 unread messages");
    await me.inspect("unread");
    assert.deepEqual(attention(), {
      unread: 3,
      open_emergencies: 1,
      unseen_emergencies: 1,
      new_callers: 1,
      taken_callers: 0,
      own_callers_with_news: 0,
    });
    await me.setFocus(true);
    await me.page.waitForFunction(() => document.title.startsWith("(1) "));
  });

  await step("right-to-left text runs from the right", async () => {
    await me.openChat("سمير");
    const text = me.thread.getByText(ARABIC);
    assert.equal(await text.evaluate((it) => getComputedStyle(it).direction), "rtl");
    await me.say("Good. شكرا");
    await me.inspect("arabic");
  });

  await step(
    "several files go at once, and one that can’t be shrunk goes only once its location is allowed",
    async () => {
      const picture = async (/** @type {string} */ name, /** @type {number} */ width, /** @type {number} */ height) => {
        const buffer = await me.page.screenshot({ clip: { x: 0, y: 0, width, height } });
        return { name, mimeType: "image/png", buffer };
      };
      const heic = { name: "roof.HEIC", mimeType: "application/octet-stream", buffer: HEIC.subarray(0, 100) };
      const files = [
        await picture("tall.png", 175, 700),
        await picture("wide.png", 375, 120),
        await picture("no.png", 9, 9),
      ];
      await me.pick("Attach a photo or file", ...files, heic);
      await me.isTold(/may hold the location where it was taken/);
      await me.inspect("files");
      await me.press("Remove no.png");
      await me.press("Send");
      await me.isTold(/roof.HEIC: It may hold its location/i);
      assert.equal(await me.thread.locator(".attachment").count(), 0);
      await me.click(me.dialog.getByLabel("Send it even if it holds its location"));
      await me.dialog.getByRole("button", { name: "Send", exact: true }).dblclick();
      await me.sees("roof.HEIC");
      assert.equal(await me.thread.locator(".attachment").count(), 3);
    },
  );

  await step("a HEIC photo is shrunk like any other", async () => {
    await me.pick("Attach a photo or file", { name: "flag.heic", mimeType: "image/heic", buffer: HEIC });
    await me.dialog.getByRole("img", { name: "flag.heic" }).waitFor();
    await me.press("Send");
    await me.thread.getByRole("img", { name: "Photo: flag.jpg" }).waitFor();
  });

  await step("a tall photo is shown whole, and opens in a viewer", async () => {
    const tall = me.thread.getByRole("img", { name: "Photo: tall.jpg" });
    const box = await tall.boundingBox();
    assert(box && Math.abs(box.height / box.width - 4) < 0.1, "it is cropped");
    await me.inspect("photos");
    await me.click(tall);
    await me.dialog.getByRole("img", { name: "tall.jpg" }).waitFor();
    await me.inspect("viewer");
    await me.page.keyboard.press("ArrowRight");
    await me.dialog.getByRole("img", { name: "wide.jpg" }).waitFor();
    await me.save("Save");
    await me.page.keyboard.press("Escape");
  });

  await step("a message that came late says when it was written", async () => {
    // Their app had it for three hours before it met a gateway.
    await me.page.routeWebSocket(/socket/, (page) => {
      const app = page.connectToServer();
      const earlier = (/** @type {string} */ _, /** @type {any} */ it) =>
        it?.state === "received" ? { ...it, written_at_ms: it.at_ms - 3 * 3600_000 } : it;
      app.onMessage((line) => page.send(JSON.stringify(JSON.parse(String(line), earlier))));
    });
    await me.page.reload();
    await me.sees(ARABIC, /Written .* · arrived /);
  });

  await step("the keyboard reaches a message's details, and deletes it", async () => {
    await draft().focus();
    for (const key of ["Shift+Tab", "Shift+Tab", "Shift+Tab", "Enter"]) await me.page.keyboard.press(key);
    await me.dialog.getByText("Written").waitFor();
    await me.inspect("message");
    await me.page.keyboard.press("Escape");
    await me.dialog.waitFor({ state: "hidden" });
    for (const key of [...Array(9).fill("ArrowUp"), "Enter"]) await me.page.keyboard.press(key);
    await me.dialog.getByText("Arrived").waitFor();
    await me.press("Delete");
    await me.isTold(/erased from this device only/);
    await me.press("Delete");
    await me.thread.getByText(ARABIC).waitFor({ state: "hidden" });
    await me.press("Back to conversations");
  });

  await step("a card comes from a link, and only with the resident's consent", async () => {
    const card = settle("jo", "Jo").split(" ")[1];
    await me.page.goto(`${new URL(app.link).origin}/#name=Jo%20Pe%C3%B1a&card=${card}`);
    await me.isTold(/Card found/);
    assert.equal(village.script("me", "list").split("\n").length, 2);
    await me.press("Add");
    await me.page.getByRole("heading", { name: "Jo Peña" }).waitFor();
    await me.press("Back to conversations");
  });

  await step("a card comes from the camera", async () => {
    settle("li", "李明");
    const li = await open("li", { ...device, locale: "zh-CN" });
    await li.press("分享我的名片");
    await li.dialog.getByRole("img").waitFor();
    await li.inspect("chinese");
    writeFileSync(film, Buffer.from(await li.dialog.getByRole("img").evaluate(filmOf)));
    await me.press("Add a contact");
    await me.press("Scan a QR code");
    await me.isTold(/Card found/);
    await me.press("Add");
    await me.page.getByRole("heading", { name: "李明" }).waitFor();
    await me.press("Back to conversations");
  });

  await step("with no gateway, an upload waits and can be cancelled", async () => {
    await village.stopNodes();
    await me.openChat("Mamá");
    await me.isTold(/No gateway in reach/);
    await me.pick("Attach a photo or file", {
      name: "list.txt",
      mimeType: "text/plain",
      buffer: Buffer.from("candles"),
    });
    await me.dialog.waitFor();
    await me.press("Send");
    await me.sees("list.txt", "Waiting to send");
    await me.inspect("waiting");
    await me.press("Cancel");
    await me.sees("list.txt", "Cancelled");
    await me.press("Back to conversations");
  });

  await step("the page speaks each language, and says who translated it", async () => {
    await me.press("Settings");
    await me.inspect("settings");
    await me.dialog.getByLabel("Language").selectOption("ht");
    await me.isTold(/modèl lang/);
    await me.dialog.getByLabel("Language").selectOption("es");
    await me.isTold(/modelo de lenguaje/);
    await me.page.reload();
    await me.isTold(/No hay punto de acceso al alcance/);
    await me.inspect("spanish");
    await me.press("Emergencia");
    await me.isTold(/Letras restantes/);
    await me.inspect("spanish-emergency");
  });
});

/**
 * Runs in the page: one frame of video with the code in it, in the format of Chromium's fake camera.
 * @param {HTMLCanvasElement} code
 */
function filmOf(code) {
  const [width, height] = [640, 480];
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
    new OffscreenCanvas(width, height).getContext("2d")
  );
  context.imageSmoothingEnabled = false;
  context.rotate(0.15);
  context.drawImage(code, 200, 20, 330, 330);
  const light = context.getImageData(0, 0, width, height).data.filter((_, at) => at % 4 === 0);
  const header = new TextEncoder().encode(`YUV4MPEG2 W${width} H${height} F10:1 Ip A1:1 C420jpeg\nFRAME\n`);
  return [...header, ...light, ...Array((width * height) / 2).fill(128)];
}
