// Prints how soon a walk-up phone is of use on a Wi-Fi of 600 kbit/s, in docs/internals/page.md.

import { launch } from "../browser/screen.js";
import { Speaker } from "../browser/speaker.js";
import { County, WALK_UP, run } from "./county.js";

const [county, browser] = [new County(), await launch()];
await county.start();
await county.script("desk", "alert", "send", "--hours", "2", "Go uphill now");
for (let number = 0; number < 20; number++)
  await county.script("desk", "notice", "post", "water", "--place", `Hall ${number}`, "Bring a jug");
county.runAt("quay", "ip link set wifi gso_max_segs 1");
run("tc qdisc add dev wifi root tbf rate 600kbit burst 3000 latency 2s");
county.runAt("quay", "tc qdisc add dev wifi root tbf rate 600kbit burst 3000 latency 2s");
for (const locale of ["en", "es", "ht", "zh", "en"]) {
  const phone = await Speaker.begin(browser, `${WALK_UP}here.txt`, locale);
  const from = performance.now();
  const seconds = () => ((performance.now() - from) / 1000).toFixed(2);
  await phone.page.goto(WALK_UP, { waitUntil: "commit" });
  const words = phone.page.getByLabel(phone.t("Tell the dispatch desk"));
  await Promise.all(
    [words, ...["Go uphill now", "Hall 19"].map((it) => phone.page.getByText(it))].map((it) => it.waitFor()),
  );
  const shown = seconds();
  await words.fill("On the roof");
  await phone.press("Call for help");
  await phone.sees("On the roof", phone.t("Shown at a desk"));
  console.log(
    `${locale}: the alert, the notices and the form after ${shown} s, and a desk's answer after ${seconds()} s`,
  );
  await phone.page.close();
}
await Promise.all([browser.close(), county.close()]);
