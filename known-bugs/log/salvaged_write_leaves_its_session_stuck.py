"""Crew a's record is damaged. Crew b's later booking is salvaged, sent again and committed. Can b read afterwards? --control damages nothing."""
from _disks import *
import glob
with Fleet() as f:
    hq,=f.voters(hq="o"); post=f.enrol(hq,"post","camp","ridge"); hq.commit(tender("T")); f.settle(); f.cut([post]); time.sleep(1)
    p=max(glob.glob(post.home+"/data/writes/*.log")); end=lambda:len(open(p,"rb").read().rstrip(b"\0"))
    post.write(book("a:1",slot("T",1))); x=end(); post.write(book("a:2",slot("T",2))); y=end(); ses=post.call("/v1/writes",book("b:1",slot("T",3)))[2]
    post.stop(9); b=bytearray(open(p,"rb").read()); b[(x+y)//2]^=not CONTROL; open(p,"wb").write(b); post.start(); f.heal(); f.settle(); need(until(lambda:final(hq.result("b:1"))),"b:1")
    read=lambda m:m.call("/v1/bookings/b:1?timeout=1s",session=ses)
    ok=until(lambda:read(post)[0]==200,65); say(read(post)[:2],read(hq)[0])
    verdict(not ok and "b's only write is final, yet its session can read nothing after 65 s")
