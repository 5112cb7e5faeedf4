"""Commands in a block-level copy of the office's disk silently become the real books.

docs/office-recovery.md: a copy on the same machine treats the mirror as unreachable. Needs mkfs.ext4 and a loop device.

Steps: the office is on an ext4 volume and has a mirror. The volume is cloned, as by an LVM snapshot, and mounted at
another path. The treasurer tries `make-good` in the clone. The real office then adopts that change from the mirror.
--control copies the files instead, and the copy is refused.

Cause (325b586): `MirrorOwner::is_directory` (office-service/src/mirror.rs) compares only the inode and the creation time,
which a clone or snapshot keeps. It ignores the stored path and the device.
"""

from office_setup import *

enter_mount_namespace()


def mount_image(name):
    Path(name).mkdir()
    subprocess.run(["mount", "-o", "loop", f"{name}.img", name], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", "--quiet", str(Path(name).resolve())])


create_office()
subprocess.run(["mkfs.ext4", "-q", "volume.img", "64M"], check=True)
mount_image("volume")
shutil.move("office", "volume/office")
os.symlink("volume/office", "office")
run_office("mirror mirror")
import_payment("P1", "M1", 40, format_date())
if IS_CONTROL:
    shutil.copytree("volume/office", "clone/office")
else:
    subprocess.run(["sync", "--file-system", "volume"], check=True)
    shutil.copy("volume.img", "clone.img")
    mount_image("clone")
print(run_office("-d clone/office make-good M2 --kwh 500 --reference TRIAL --reason trial", check=False).output)
run_office("run-duties")
report_result([], list_payment_references("M2"))
