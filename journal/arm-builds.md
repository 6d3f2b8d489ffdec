# Static programs for ARM

The armv7 program built without a warning, and crashed before `main`. QEMU's trace showed Thumb code being entered as ARM. Its code was
17.4 MB, just past the 16 MiB that a Thumb branch reaches, so GNU ld's long-branch stubs are the likely cause. The aarch64 program was sound.

The first guess was a stack overflow in an unoptimised build. The optimised one crashed in the same way. Linking with the toolchain's own lld cured both.

CI therefore runs the armv7 program, and not the aarch64 one. It builds it unoptimised: 4.7 minutes of CPU against 14.7, and with more code, so the same
fault would show there first.
