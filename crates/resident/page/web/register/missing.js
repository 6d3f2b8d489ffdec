// Reports of missing people: a resident's own, and at a desk everyone's, with one row for each number or address.

import { ago } from "../ago.js";
import { ask, status } from "../backend.js";
import { cell, localTime } from "../calls/log.js";
import { field, form, showConfirm, showDialog } from "../dialogs/dialog.js";
import { button, el, fill } from "../dom.js";
import { walkUpRisk } from "../family/consent.js";
import { download } from "../files.js";
import { t } from "../language.js";
import { PAGE_ROWS } from "../types.js";
import { change, plainInput } from "./forms.js";
import { closeOnAlarm, recordLines, voucher } from "./screen.js";

/** @import {MissingPerson, MissingReport} from "../types.js" */

/** @type {Record<string, (person: MissingPerson) => string>} */
const COLUMNS = {
  number_or_address: ({ who }) => who,
  names: ({ reports }) => [...new Set(reports.map((it) => it.name))].join(" / "),
  state: (it) => (!it.is_open ? "closed" : it.records.length > 0 ? "reported safe" : "open"),
  first_reported: ({ reports }) => localTime(reports[0].written_at_ms),
  reports: ({ reports }) => String(reports.length),
  askers: ({ reports }) =>
    reports.map((it) => `${it.contact_name} C${it.contact.slice(0, 12).toUpperCase()}`.trim()).join(" / "),
  details: ({ reports }) => [...new Set(reports.map((it) => it.words).filter(Boolean))].join(" / "),
  looked_up: ({ look_up }) => (look_up === "done" ? "yes" : "not yet"),
  records: ({ records }) =>
    records
      .map(({ name, written_at_ms, needs_supplies, is_second_hand, signed_by, words }) =>
        [
          name,
          localTime(written_at_ms),
          needs_supplies && "needs supplies",
          is_second_hand && "second-hand",
          signed_by ? `signed by ${signed_by}` : "not verified",
          words,
        ]
          .filter(Boolean)
          .join(", "),
      )
      .join(" / "),
};

/** @param {string} who */
export function showReport(who) {
  const [name, words] = [plainInput({ required: true }), el("input", { dir: "auto", autocomplete: "off" })];
  const report = () => change({ kind: "report_missing", who, name: name.value, words: words.value });
  const fields = [
    el(
      "p",
      { className: "note" },
      t("This goes to the nearest dispatchers as an ordinary message. If a life is at risk, press Emergency."),
    ),
    field(t("Their name"), name),
    field(t("Where may they be, and how would one know them?"), words),
    status().me?.is_walk_up && el("p", { className: "hint" }, walkUpRisk()),
  ];
  const dialog = showDialog(
    t("Report as missing"),
    form(fields, t("Send"), () => report().then(() => dialog.close())),
  );
}

/**
 * @param {MissingPerson} person
 * @param {() => unknown} then
 */
export function personRow({ who, is_open, reports, records }, then = () => {}) {
  const title = t("Close the report");
  const close = async () => {
    await change({ kind: "close_reports", who });
    await then();
  };
  const warning = t("Close it only if you know what has become of everyone who is named here.");
  const atDesk = reports.some((it) => it.state === "received");
  return el(
    "li",
    {},
    el(
      "div",
      { className: "who" },
      el("h3", { dir: "ltr" }, who),
      is_open && button(title, () => showConfirm(title, warning, title, close)),
    ),
    ...reports.flatMap(reportLines),
    ...(atDesk ? records.flatMap((it) => [...recordLines(it), el("p", { className: "hint" }, voucher(it))]) : []),
  );
}

/** @param {MissingReport} report */
function reportLines({ name, who, words, is_closed, state, contact_name, written_at_ms }) {
  const fate =
    state === "received"
      ? ""
      : state === "delivered"
        ? t("Delivered")
        : state === "waiting"
          ? t("Waiting to send")
          : t("Saved");
  return [
    el(
      "p",
      { dir: "auto" },
      is_closed
        ? t("The report about {name} ({who}) is closed", { name, who })
        : t("Missing: {name} ({who})", { name, who }),
    ),
    words && el("p", { dir: "auto" }, words),
    el("p", { className: "hint", dir: "auto" }, [contact_name, ago(written_at_ms), fate].filter(Boolean).join(" · ")),
  ];
}

/** For a dispatcher. There may be thousands, so the list is drawn when she asks. */
export async function showMissing() {
  const [search, count, list] = [
    plainInput({ type: "search" }),
    el("p", { role: "status" }),
    el("ul", { className: "family register" }),
  ];
  /** @type {MissingPerson[]} */
  let all = [];
  const draw = () => {
    const plain = (/** @type {string} */ text) => text.toLowerCase().replace(/[\s().+-]/g, "");
    const found = all.filter(({ reports }) =>
      reports.some((it) => plain(it.name + it.who).includes(plain(search.value))),
    );
    const open = all.filter((it) => it.is_open);
    const safe = open.filter((it) => it.records.length > 0).length;
    count.textContent = t("Open: {count}. Of those, reported safe: {safe}.", { count: open.length, safe });
    fill(list, ...found.slice(0, PAGE_ROWS).map((it) => personRow(it, load)));
  };
  const load = async () => {
    all = await ask("missing_people", {});
    draw();
  };
  const save = async () => {
    await load();
    const rows = [Object.keys(COLUMNS), ...all.map((person) => Object.values(COLUMNS).map((read) => read(person)))];
    const text = "\ufeff" + rows.map((row) => row.map(cell).join(",") + "\r\n").join("");
    download(new Blob([text], { type: "text/csv" }), `missing-${localTime(Date.now()).slice(0, 10)}.csv`);
  };
  const caution = el(
    "p",
    { className: "note" },
    t("Ask a person before you tell anyone where or how they are. They may be hiding from whoever reported them."),
  );
  search.oninput = draw;
  await load();
  closeOnAlarm(
    showDialog(
      t("Missing people"),
      caution,
      count,
      button(t("Export all as CSV"), save),
      field(t("Search"), search),
      list,
    ),
  );
}
