package torture

import (
	"net/url"
	"time"

	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
)

// fenceWait is how long a fence gets to commit. It is below answerWait.
const fenceWait = 10 * time.Second

// mayDestroy reports whether a fault may go on to destroy the disk of r. If not, r has only been killed and started.
//
// The judge has to excuse whatever was last written to a disk that is gone, and that is just what a replica loses
// if it stops passing its writes on. So a fenced run first has a new write commit at r. All that r acknowledged
// before this fence must then commit too, by the order between writes. A disk that is spared has to give up its writes
// by the end of the run. Neither blames a replica for being slow.
func (a *attack) mayDestroy(r cluster.Replica) bool {
	if a.fenceWait == 0 {
		return true
	}
	c := a.load.newCaller()
	fence := &history.Op{Kind: history.Submit, Writes: fillers(c, 1), Waited: true}
	c.do(a.ctx, r, fence, url.Values{"timeout": {a.fenceWait.String()}})
	if len(fence.Results) == 1 && fence.Results[0].State == history.Committed {
		a.fenced.Add(1)
		return true
	}
	a.spared.Add(1)
	a.record(history.Remark, r.Name, "keeps its disk, which may hold the last copy of a write")
	a.crash()
	return false
}
