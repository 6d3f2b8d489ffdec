"""Ana has a contact named Hùng, and none named Hưng, which is another Vietnamese name. She writes to Hưng.
In the control, she writes to Hang, who is no contact either."""

from apps import app, lines, page, resident
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
ana, hung = resident("ana", "quay"), resident("hung", "quay")
app("ana", "add", hung, "--name", "Hùng")
node("quay"), page("ana", 0), page("hung", 1)
done = app(
    "ana",
    "send",
    "--to",
    "Hang" if CONTROL else "Hưng",
    "--until",
    "delivered",
    "Your test results are in",
    must=False,
)
read = [m["text"] for m in lines("hung", "list", ana)]
finish(
    done.returncode == 3 and not read,
    "exit 3, as there is no such contact",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; Hùng reads {read}",
)
