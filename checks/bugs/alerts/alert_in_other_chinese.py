"""An alert has texts in zh-CN and zh-TW. A reader whose browser asks for zh-TW must be shown that one. (CONTROL: zh-TW comes first in the alert.)"""

import os
import time

from rig import Browser, app, finish, gateway, harbor, node, page, region, resident, until

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("county", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("county", "--region", "cove/region.plan", "card"), resident("mei", "hall")
node("hall"), page("mei", 0)
others = [["--also", "zh-CN", "请马上离开"], ["--also", "zh-TW", "請馬上離開"]][
    :: -1 if os.environ.get("CONTROL") else 1
]
app("county", "alert", "send", "Leave now", "--language", "en", *others[0], *others[1])
browser = Browser("mei", None, "--accept-lang=zh-TW,zh")
shown = until(lambda: browser.js("document.querySelector('.public-alert > .words')?.lang"), 60)
assert browser.js("navigator.languages[0]") == "zh-TW"
finish(shown == "zh-TW", "the text in zh-TW", f"the one in {shown}")
