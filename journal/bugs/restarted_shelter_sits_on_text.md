# A restarted shelter sits on a text for one who has gone home across the border

**Found by** a tester, which is a model, on real processes.

**How it shows.** An evacuee goes home during a cut of the border. The refuge forwards her mail to the shelter that she has left, which restarts. Once the border is back, the text takes about two minutes, where one is promised.

**Cause.** Not traced. A node that has restarted sends no roll until a visitor attaches, so it doesn't hear that she has gone.

**What failed.** Asking her keeper whenever routes change and links lead to her home. The script still failed. The same story passes in the simulator with or without that, but has no refuge there.

**It is open.** Its script is expected to fail.
