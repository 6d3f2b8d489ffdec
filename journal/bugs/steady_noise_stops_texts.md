# Steady noise kept texts off a channel with hidden members

**How it showed.** An unreadable frame every second or two held up all texts of a modem that reports such frames, for as long as it went on.

**Cause.** Each may have been a grant to a hidden sender, so texts kept off for 3 to 8 s after it.

**Fix.** Noise that goes on for 64 frames' time, with no frame of another's exchange to read, counts as foreign for five minutes. Texts then keep off only as long as emergencies do.

**What is left.** Noise that comes over twice a second was not tried, and nor was any on a beat.

**Test.** `steady_noise_shuts_out_no_text_among_hidden_members` in the radio's `rounds.rs`.
