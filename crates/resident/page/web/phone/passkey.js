// Keeps a prepared phone's identity in a passkey, which outlasts an erasure of the site's data.

import { ask, status, viewed } from "../backend.js";
import { choice, form, showDialog } from "../dialogs/dialog.js";
import { settingsSections } from "../dialogs/settings.js";
import { button, el } from "../dom.js";
import { decode, encode } from "../files.js";
import { t } from "../language.js";
import { memo, setMemo } from "../memos.js";
import { offers, showTips } from "../views/tips.js";
import { keeper } from "../views/welcome.js";
import { isWalkUp } from "./way.js";

/** @import {PasskeyStep} from "../types.js" */

/** The memo that says that this identity has a passkey. */
const KEPT = "has a passkey";
const PRF = { eval: { first: new TextEncoder().encode("harbor identity 1") } };
/** ES256 and RS256. No signature is checked, as there is no server. */
const ALGORITHMS = [-7, -257].map((alg) => ({ type: /** @type {const} */ ("public-key"), alg }));

const step = async (/** @type {PasskeyStep} */ step) => (await ask("passkey", { step })) ?? "";
const bytesOf = (/** @type {string} */ base64) => decode(base64).arrayBuffer();
const textOf = (/** @type {BufferSource} */ bytes) => encode(new Blob([bytes]));
const challenge = () => crypto.getRandomValues(new Uint8Array(16));

/** @param {Promise<Credential | null>} asked */
async function answerTo(asked) {
  const credential = /** @type {PublicKeyCredential | null} */ (await asked.catch(() => null));
  if (!credential) throw new Error(t("No passkey was used. Try again, or go on without one."));
  return { credential, ...credential.getClientExtensionResults() };
}

/**
 * @param {AuthenticationExtensionsLargeBlobInputs | undefined} largeBlob
 * @param {ArrayBuffer} [id] Without it, the resident chooses
 */
function open(largeBlob, id) {
  const allowCredentials = id ? [{ type: /** @type {const} */ ("public-key"), id }] : [];
  const extensions = { prf: PRF, largeBlob };
  const publicKey = { challenge: challenge(), allowCredentials, extensions };
  return answerTo(navigator.credentials.get({ publicKey: { ...publicKey, userVerification: "required" } }));
}

function unfit() {
  return new Error(t("This device’s passkeys can’t keep this identity. Save a backup instead."));
}

/** @param {AuthenticationExtensionsPRFOutputs | undefined} prf */
function keyOf(prf) {
  if (!prf?.results) throw unfit();
  return textOf(prf.results.first);
}

/**
 * @param {string} name
 * @param {string | null} home Of an identity that is yet to be made
 */
async function make(name, home) {
  const handle = await step({ kind: "handle", name, home });
  const { credential, prf, largeBlob } = await answerTo(
    navigator.credentials.create({
      publicKey: {
        rp: { name: "Harbor Reach" },
        user: { id: await bytesOf(handle), name: `${name} (${new Date().toLocaleString()})`, displayName: name },
        challenge: challenge(),
        pubKeyCredParams: ALGORITHMS,
        authenticatorSelection: { residentKey: "required", userVerification: "required" },
        extensions: { prf: PRF, largeBlob: home ? undefined : { support: "preferred" } },
      },
    }),
  );
  if (!prf?.enabled || !(home || largeBlob?.supported)) throw unfit();
  // Some passkeys give their key only when they are next used.
  const key = await keyOf(prf.results ? prf : (await open(undefined, credential.rawId)).prf);
  return { handle, key, id: credential.rawId };
}

/** A change of identity loads its memos anew. */
async function noteKept() {
  await ask("set_memo", { key: KEPT, text: "yes" });
  setMemo(KEPT, "yes");
  showTips();
}

function about() {
  return t(
    "If the browser erases this app, a passkey brings back your identity, though not your messages. Whoever can use your passkeys can then pose as you, and your phone may copy them to your account.",
  );
}

function showKeep() {
  const keep = async () => {
    const { handle, key, id } = await make(status().me?.name ?? "", null);
    const write = await bytesOf(await step({ kind: "seal", handle, key }));
    if (!(await open({ write }, id)).largeBlob?.written) throw unfit();
    await noteKept();
    dialog.close();
  };
  const dialog = showDialog(t("Keep my identity in a passkey"), form([el("p", {}, about())], t("Continue"), keep));
}

async function recover() {
  const { credential, prf, largeBlob } = await open({ read: true });
  const { userHandle } = /** @type {AuthenticatorAssertionResponse} */ (credential.response);
  const [handle, key] = [await textOf(userHandle ?? new ArrayBuffer(0)), await keyOf(prf)];
  await step({ kind: "recover", handle, key, blob: largeBlob?.blob ? await textOf(largeBlob.blob) : null });
  await noteKept();
}

/** A passkey needs https and a host name. */
async function canKeep() {
  if (isWalkUp || /^[\d.]+$|:/.test(location.hostname) || !("PublicKeyCredential" in globalThis)) return false;
  return PublicKeyCredential.isUserVerifyingPlatformAuthenticatorAvailable().catch(() => false);
}

keeper.found = canKeep().then((can) => {
  if (!can) return;
  const isWanted = el("input", { type: "checkbox", checked: true });
  const isOffered = () => Boolean(status().me) && !viewed && !status().isTemporary && !memo(KEPT);
  const title = () => t("Keep my identity in a passkey");
  settingsSections.push(() => isOffered() && button(title(), showKeep));
  offers.push(() => isOffered() && { key: "declined passkey", title: title(), show: showKeep });
  const warning = () => t("Stop using any other device that has this identity: it lives on one at a time.");
  return {
    choice: () => choice(isWanted, title(), about()),
    recovery: () => form([el("p", { className: "hint" }, warning())], t("Restore from a passkey"), recover, ""),
    async create(name, home) {
      if (!isWanted.checked) return false;
      // If this fails, one more press must lead to the button for emergencies.
      isWanted.checked = false;
      const { handle, key } = await make(name, home);
      await step({ kind: "create", handle, key, name });
      await noteKept();
      return true;
    },
  };
});
