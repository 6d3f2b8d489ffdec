"""Excel and LibreOffice store a typed 53:54:22 as a span of time, and show it as typed. The same text in a CSV file is read as 53.906 degrees.
From a workbook it must give the same place, or be refused. In the control, the cells hold that as text."""

import tomllib
import zipfile

from rig import CONTROL, finish, harbor

MAIN, OFFICE = (
    "http://schemas.openxmlformats.org/spreadsheetml/2006/main",
    "http://schemas.openxmlformats.org/officeDocument/2006/relationships",
)
ROWS = [
    ["Name", "Latitude", "Longitude", "People"],
    ["Hall", "53:54:22", "8:18:49", "300"],
    ["School", "53:59:00", "8:30:00", "200"],
]


def cell(place, text):
    if CONTROL or ":" not in text:
        return f'<c r="{place}" t="inlineStr"><is><t>{text}</t></is></c>'
    hours, minutes, seconds = map(int, text.split(":"))
    return f'<c r="{place}" s="1"><v>{(hours + minutes / 60 + seconds / 3600) / 24}</v></c>'  # Format 46 is [h]:mm:ss.


def relation(kind, target):
    return (
        '<Relationships xmlns="http://schemas.openxmlformats.org/package/2006/relationships">'
        f'<Relationship Id="r1" Type="{OFFICE}/{kind}" Target="{target}"/></Relationships>'
    )


rows = "".join(
    f'<row r="{r}">{"".join(cell(f"{c}{r}", text) for c, text in zip("ABCD", row, strict=False))}</row>'
    for r, row in enumerate(ROWS, 1)
)
with zipfile.ZipFile("sites.xlsx", "w") as book:
    book.writestr("_rels/.rels", relation("officeDocument", "xl/workbook.xml"))
    book.writestr("xl/_rels/workbook.xml.rels", relation("worksheet", "worksheets/sheet1.xml"))
    book.writestr(
        "xl/workbook.xml",
        f'<workbook xmlns="{MAIN}" xmlns:r="{OFFICE}"><sheets><sheet name="Sites" sheetId="1" r:id="r1"/></sheets></workbook>',
    )
    book.writestr(
        "xl/styles.xml",
        f'<styleSheet xmlns="{MAIN}"><cellXfs count="2"><xf numFmtId="0"/><xf numFmtId="46"/></cellXfs></styleSheet>',
    )
    book.writestr(
        "xl/worksheets/sheet1.xml", f'<worksheet xmlns="{MAIN}"><sheetData>{rows}</sheetData></worksheet>'
    )
done = harbor("region", "import", "sites.xlsx", "--band", "eu868", must=False)
if done.returncode:
    finish(
        not CONTROL and "line 2" in done.stderr,
        "the right place, or a refusal that names the row",
        done.stderr,
    )
hall = tomllib.loads(done.stdout)["node"][0]
finish(
    abs(hall["latitude"] - 53.9061) < 1e-3 and abs(hall["longitude"] - 8.3136) < 1e-3,
    "Hall is at 53.906, 8.314, or the row is refused",
    f"exit 0, Hall is at {hall['latitude']:.3f}, {hall['longitude']:.3f}; it says: {done.stderr}",
)
