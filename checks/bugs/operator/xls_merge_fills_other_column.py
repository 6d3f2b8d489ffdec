"""An .xls workbook lists three sites from column B on, with heights of 40, 8 and 12 m, and "east" merged down the column "Channels" before them. The import must
keep each height, and put all three on the channel. In the control the same table starts in column A. xlwt wrote both files."""

import base64
import re
import zlib

from rig import CONTROL, finish, harbor

FROM_A = """
eNrtWE1oE0EUfrO7aX7sT1pboRVKKFi19qJeBGlXjbYFa6k/oIig23ZpQtOkJPFQD1qtOQqCJ8VLpRcvVS/+4A968yBU9CAIQqt48iQoKLRd
33w7ian20IgWlf3CvHnvzcz7Zndm3m72+XT1zMSthln6Ae2k04ITpLIin+ASzBth4nbHkWq+DnBxPPxTCAZ4Ict8dL/imV+uoVzvWdLopvGE
JdFbLsdohHpSSTuygtiFOVhCzqGNpaCr7KmkesyqBrIfcjXkDfR8ALkDnguQbdx3RhylabOnZZvaxUe0JrRVkox7B2New7OZ6uip3MVnLgq3
r492puNW4u9saDTKaZJ43TrtpJ22EjNUyws4SZ+dCNGn/El9HPH8K+sXxP4vi/3+JfyXNINojJwT2OA5Tq5Bw13gzBzFaRWrsrCvxxq2Ob12
W9l49uSAzVm4O5UchM7uaMxKJu1Ehg9vlx0fjGXZtzueGbGy/TEe3GUlEjrRqC07HOyPpVIJ9nZY6WGubCuTDcnEjkQQXpQIKnBAylkOUBX0
ahyTMKf6uesfX+zr6zWPwzOG5O8+ItbJqyKHzsoRPLgSLbgwRG3BiE2Q5xB1LfQGyFre3Fw399YppWMcfc6jtZl5tgIvzfVF+gbWcx/2323M
vTM3sj7VOXuqduqVOUFNfFcHeLz8jVOraBVXLkvcM/O1UOnkDWT9T6kloIXV3B31HKyieQpBrYZ0LXl3RMHS1L1yLZ0tvWAZbBkFy8eWT/GI
JXgEeOSde8gzFeDZfkj69n51HE31kQwy2mlNWpLhmmIQYPArBg2Mixk0MAQUg7vOJhg6wfCI2zR1DTK+hvhNKqK+REQdEYMqoo6IUUSMFiLq
RRF1RNzC/d9jxgKtOrVrNXRbTo+T+neEyIMHDx48ePDgwcMvQuBVlfDCZuBFzn1J96vvOvNcFrzPJP8tDlCKf1n+Y7qHklynabSk/bOGfCIf
SyxzTP57ocRhZk/TEPVhHkMl71/+uyKKr2fZA8O/7wiVyr9Qyjz/MP83MIHx/g==
"""
FROM_B = """
eNrtWE1oE0EU/mZ30/zYn6SmQiuUULBq7UW9CNKuWm0L1lJ/QBFBt+3ShKZJSeKhHrRaexQET4qXSi9eql78wR/05kGo6EEQhFbx5ElQUGi7
vnk7ian20IgWlf3CvHnvzcz7ZjIzL5t9Ph2ZmbhVN4sf0AodC04QZUU+QSWYN8KgdseRar4OUHE8/FMIBmgjy3y4X/HML/dQ7vcsNNw0npAE
3lI5hmF0p1N2bAWxi+dgCTmHFpICV8lTiVqeVTXLPparWd7gng9Y7mDPBZYt1HdGHMW02d20TZ3iI1oDt1VCxr3DY16zZzNq8FSe4jMXhdvX
h52ZhJX8OxvqjXJMgvatw07ZGSs5gyht4CQ+OzHgU/6mPo55/pX1C5D/y2K/fwn/Jc0ARuGc4AM+Tsk1aLgbnJ1DAqtIlYV83daQTem1y8ol
cif7bcrCXenUAOvkbotbqZSdzNLl7bQTA/Ec+XYnssNWri9OgzutZFIHRmzZ4WBfPJ1OkrfdygxRZVvZXEgmdk4E4UWJoIIvSDnJflSxHuFr
EqZUP3f944t9vT3mcfaMcvJ3fyLWyVXBwVk5ggZXcovBrTJ0E4/YxPIcR13Leh3LKB1uqht7apTSPsZ9znNrI/FsZbw01xfpG0gf/7D/bv34
O3Mj6VMds6eiU6/MCTTQt9pP4+VnDM2iWVy5LHHPzNdCpZM3LGt/Si0BLcwr8MNRv4NVmEeI1xNhh2tpZImCpavvyrUMsvSC5SPLKFhlZPkU
j1iCRzCP3I+HNFPBPNsPgeTer46jqz6SQUY7rYU4QURwTTEIZvArBo0ZFzO4OxtQDBozmMzQwQyPqE1jBoPjaxy/QUXUl4ioc8SgiqhzxDaO
2FaIqBdF1DniFur/Xq1Ythpo1apxW06Zkvp3hODBgwcPHjx48ODhFyH4wRX8EGfwo6n76O9X73XmqSx4r0n+WxxAmj45+mO6BymqMxgp6fys
gU/kY4lljsm/L5Q4TOwZDKKX5zFY8vmlvyuieD3LHhj+fVeoVP6FUub5h/m/AfUY8h4=
"""
open("sites.xls", "wb").write(zlib.decompress(base64.b64decode(FROM_A if CONTROL else FROM_B)))
harbor("region", "import", "sites.xls", "cove.toml", "--band", "eu868")
found = re.findall(r"(?:height_m|members) = (.*)", open("cove.toml").read())
wanted = ["40", "8", "12", '["Hall", "School", "Farm"]']
finish(found == wanted, wanted, found)
