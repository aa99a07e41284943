package node

import (
	"errors"
	"fmt"
	"slices"

	"emberline/internal/commit"
	"emberline/internal/disk"
	"emberline/internal/store"
)

// A remedy prepares a node's folder and settings for the next shell, after a cause has ended the last.
type remedy func(n *Node, next *Config, cause error) error

// remedyFor returns nil if the cause must end the process.
func remedyFor(cause error) remedy {
	switch {
	case errors.Is(cause, store.ErrGone):
		return nil
	case errors.Is(cause, store.ErrWritesDamaged):
		return (*Node).condemnWrites
	case errors.Is(cause, store.ErrDamaged):
		return (*Node).setHistoryAside
	case errors.Is(cause, store.ErrSpillFileLost):
		return (*Node).reloadState
	case errors.Is(cause, errNewSeason):
		return (*Node).beginSeason
	case errors.Is(cause, store.ErrReopen), disk.IsNoRoom(cause):
		return (*Node).reopen
	}
	return nil
}

// remediesMax is more than a start can need, which may meet each kind of damage in turn.
const remediesMax = 6

// startOver starts another shell, if that would mend what has ended the last one.
func (n *Node) startOver(cause error) (sh *shell, err error) {
	for range remediesMax {
		mend, cfg := remedyFor(cause), n.cfg
		if mend == nil {
			break
		}
		if err := mend(n, &cfg, cause); err != nil {
			return nil, fmt.Errorf("%w; %w", cause, err)
		}
		if sh, cause = startShell(cfg); cause == nil {
			return sh, nil
		}
	}
	return nil, cause
}

func (n *Node) beginSeason(next *Config, _ error) error {
	n.cfg.Log.Info("starting again, to forget an archived season or a stolen voter's word, or to claim this voter's key anew")
	last := n.shell.Load()
	next.wasReady = last != nil && last.folder.History.Bases().Adoptable() && n.Reach().Ready // a season takes no write away
	return nil
}

func (n *Node) reloadState(_ *Config, cause error) error {
	n.cfg.Log.Error("reading the state from disk again; nothing is lost, but check the disk", "err", cause)
	return nil
}

func (n *Node) reopen(_ *Config, cause error) error {
	n.cfg.Log.Warn("starting again, after the disk was full", "err", cause)
	return nil
}

func (n *Node) condemnWrites(_ *Config, cause error) error {
	n.cfg.Log.Error("starting again, to salvage the tentative writes", "err", cause)
	return store.CondemnWrites(n.cfg.Dir)
}

// setHistoryAside keeps the tentative writes, which are in a store of their own. The history comes back from peers.
func (n *Node) setHistoryAside(_ *Config, cause error) error {
	if roster, err := n.cfg.keptRoster(); err != nil {
		return err
	} else if slices.Equal(roster.Voters, []commit.Voter{VoterOf(n.cfg.Identity)}) {
		return errors.New("the only voter has nobody to fetch it from again. Keep the folder, " +
			"and take only the history from a backup: see \"Damaged disk\" in docs/emergencies.md")
	}
	n.cfg.Log.Error("setting damaged history aside, to fetch it again", "err", cause)
	return store.SetHistoryAside(n.cfg.Dir)
}
