package state

// TakeTheLongWay keeps the commits of t from the short cut.
func (t *Tables) TakeTheLongWay() { t.follower().longWay = true }
