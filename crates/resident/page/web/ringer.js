// Sounds. They are made here, so that the page has no sound files to load.

import { memo } from "./memos.js";

/** Each tone is a pitch in hertz, and lasts `toneS`. */
const CHIME = { tones: [880, 1175], toneS: 0.13, volume: 0.12, wave: "sine" };
const SIREN = { tones: [960, 720, 960, 720, 960, 720], toneS: 0.22, volume: 0.6, wave: "square" };
const SIREN_EVERY_MS = 4000;
/** A burst of mail is one chime. */
const CHIME_GAP_MS = 2000;

/** @type {AudioContext | undefined} */
let audio;
/** @type {ReturnType<typeof setInterval> | undefined} */
let siren;
let chimedAt = -Infinity;

/** A browser keeps a page silent until it has been touched. */
export function isSilenced() {
  return navigator.userActivation?.hasBeenActive === false && audio?.state !== "running";
}

export function chime() {
  if (memo("quiet") || performance.now() - chimedAt < CHIME_GAP_MS) return;
  chimedAt = performance.now();
  play(CHIME);
}

/** It sounds whatever the settings say, until somebody touches the page or the emergency has been seen. */
export function startSiren() {
  if (siren) return;
  play(SIREN);
  siren = setInterval(() => play(SIREN), SIREN_EVERY_MS);
}

export function stopSiren() {
  clearInterval(siren);
  siren = undefined;
  passMuteSwitch(false);
}

export function trySiren() {
  play(SIREN);
}

/** An iPhone's switch mutes all but playback. That stops other apps' sound, so only the siren counts as such. */
function passMuteSwitch(/** @type {boolean} */ passes) {
  if ("audioSession" in navigator) Object(navigator.audioSession).type = passes ? "playback" : "auto";
}

/** @param {typeof CHIME} sound */
function play(sound) {
  if (isSilenced()) return;
  const { tones, toneS, volume, wave } = sound;
  passMuteSwitch(sound === SIREN || Boolean(siren));
  const context = wake();
  tones.forEach((frequency, index) => {
    const start = context.currentTime + index * toneS;
    const tone = new OscillatorNode(context, { frequency, type: /** @type {OscillatorType} */ (wave) });
    const level = new GainNode(context, { gain: volume });
    level.gain.setTargetAtTime(0, start + 0.7 * toneS, 0.1 * toneS);
    tone.connect(level).connect(context.destination);
    tone.start(start);
    tone.stop(start + toneS);
  });
}

/** The first call starts the system's sound, which can take a sixth of a second. */
export function openAudio() {
  return (audio ??= new AudioContext());
}

function wake() {
  openAudio().resume();
  return openAudio();
}

for (const touch of ["click", "keydown"]) {
  addEventListener(touch, stopSiren, true);
  // Safari lets sound begin only from within a touch.
  addEventListener(touch, wake, { once: true });
}
