"""Both copies of crew a's record are damaged. Crew b's later booking is salvaged, sent again and committed. b can read again once it has reset its session. --control damages nothing."""
from _disks import *
import glob
with Fleet() as f:
    hq,=f.voters(hq="o"); post=f.enrol(hq,"post","camp","ridge"); hq.commit(tender("T")); f.settle(); f.cut([post]); time.sleep(1)
    p=max(glob.glob(post.home+"/data/writes/*.log")); end=lambda:len(open(p,"rb").read().rstrip(b"\0"))
    post.write(book("a:1",slot("T",1))); x=end(); post.write(book("a:2",slot("T",2))); y=end(); ses=post.call("/v1/writes",book("b:1",slot("T",3)))[2]
    post.stop(9); b=bytearray(open(p,"rb").read()); b[(x+y)//2]^=not CONTROL; open(p,"wb").write(b)
    for p in glob.glob(post.home+"/data/writes/*.spare")*(not CONTROL): os.remove(p)
    post.start(); f.heal(); f.settle(); need(until(lambda:final(hq.result("b:1"))),"b:1")
    read=lambda m:m.call("/v1/bookings/b:1?timeout=1s",session=ses)
    if not CONTROL:
        need(read(post)[0]==503 and "reset" in str(read(post)[1]),f"the read is not refused with its remedy: {read(post)[:2]}")
        ses=post.call("/v1/session/reset",session=ses,method="POST")[2]
    verdict(not until(lambda:read(post)[0]==200) and f"the session can't read: {read(post)[:2]}")
