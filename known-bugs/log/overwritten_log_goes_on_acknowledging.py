"""An old copy is put back over a running dark camp's data folder, in place (cp -a old/. data/). --control copies nothing."""
from _disks import *
with Fleet() as f:
    hq,=f.voters(hq="o"); m=f.enrol(hq,"post","camp","ridge"); hq.commit(tender("T")); f.settle(); f.cut([m]); time.sleep(1)
    shutil.copytree(m.home+"/data",m.home+"/old"); m.write(book("b:1",slot("T",1))); ack=[]
    if not CONTROL: subprocess.run(["cp","-a","old/.","data/"],cwd=m.home,check=True)
    for i in range(25):
        with contextlib.suppress(Exception):
            if m.call("/v1/writes",book(f"a:{i+1}",slot("T",2+i)))[0]==200: ack.append(f"a:{i+1}")
        time.sleep(.15)
    m.stop(); f.heal(); m.start(); lost=lambda:sum(not final(hq.call("/v1/writes/"+i)[1]) for i in ack); until(lambda:not lost(),12)
    verdict(lost() and f"{lost()} of {len(ack)} bookings acknowledged after the copy are lost")
