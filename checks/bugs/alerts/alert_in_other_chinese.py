"""An alert has texts in zh-CN and zh-TW. A reader whose browser asks for zh-TW must be shown that one. (CONTROL: zh-TW comes first in the alert.)"""

from apps import app, page, resident
from browser import Browser
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("county", "hall"))
sign()
app("county", "--region", "cove/region.plan", "card"), resident("mei", "hall")
node("hall"), page("mei", 0)
others = [["--also", "zh-CN", "请马上离开"], ["--also", "zh-TW", "請馬上離開"]][:: -1 if CONTROL else 1]
app("county", "alert", "send", "Leave now", "--language", "en", *others[0], *others[1])
browser = Browser("mei", None, "--accept-lang=zh-TW,zh")
shown = until(lambda: browser.js("document.querySelector('.public-alert > .words')?.lang"), 60)
assert browser.js("navigator.languages[0]") == "zh-TW"
finish(shown == "zh-TW", "the text in zh-TW", f"the one in {shown}")
