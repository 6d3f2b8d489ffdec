"""The operator writes a Pi's kit over an earlier one, after an upgrade, and forgets `--program`. `install.sh` would put the earlier kit's program on the Pi.
Right: the command says that the program is missing or is the earlier kit's. (CONTROL: she writes a new folder.)"""

import shutil

from regions import gateway, region
from rig import CONTROL, finish, harbor

region(gateway("quay", 0))
shutil.copy("/bin/true", "last-release")
harbor("pi", "cove/nodes/quay", "kit", "--no-wifi", "--program", "last-release", "--any-machine")
done = harbor("pi", "cove/nodes/quay", "new" if CONTROL else "kit", "--no-wifi", must=False)
finish("program" in done.stdout + done.stderr, "a word about the program", done.stdout + done.stderr)
