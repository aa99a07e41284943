#!/usr/bin/env python3
"""A dispatcher moves a crew to another unit, and tells it so by radio. The move is then lost or undone, and no list says so.

spec/changes.md: "What was told is one more open answer, since the crew may go by it. So if the booking
later goes back to what the crew had first been shown, that is a change, and doesn't count as told."

1. With every link up. Hotshots 7 has T-31, final. A dispatcher amends that to T-40, reads the change out by radio, and presses
   "I have told them". Another dispatcher then puts the booking back on T-31.
2. Engine 41 has T-14, final. Its camp goes dark. The camp's dispatcher amends that to T-22, reads it out, and presses the same.
   An office books T-22 for another crew. The link returns, and her amend is rejected.

Expected: each crew has a change, and dispatch's list has both, since each crew is going to a unit that it does not have.
Got: all lists are empty. Her `told` has recorded no answer, because she had made the edit herself.

--control has the other dispatcher press "I have told them".
"""
from _camps import CONTROL, Fire, Person, brief, final, go_dark, require, verdict

with Fire(camps=1) as lab:
    desk, camp, office = lab.dispatcher, lab.camp, lab.office
    colleague = Person(lab.emberline("token", "night", "--rights", "dispatcher", "--identity", lab.folder.name + "/issuer").strip(), "night", "desk2")
    teller = colleague if CONTROL else desk
    move = lambda booked, unit: {"keep": True, "booking": booked["id"], "needs": [lab.need(unit, 2, 8)]}
    untold = lambda replica, crew: desk.get(replica, "/v1/changes?untold=true&owner=" + crew.name)["changes"]

    def tell(replica, crew):
        change, = untold(replica, crew)
        print(f"dispatch tells {crew.name}:", brief(change))
        teller.send(replica, "applied", told={"marks": [change["mark"]]})
        require(not untold(replica, crew), "it does not count as told")

    def fault(crew, booked, story):
        own, dispatchs = crew.get(camp, "/v1/changes")["changes"], untold(camp, crew)
        print(f"{crew.name} has:", brief(desk.get(camp, "/v1/bookings/" + booked["id"])), "\n    its changes:", [brief(c) for c in own], "\n    dispatch's:", [brief(c) for c in dispatchs])
        return not (own and dispatchs) and f"a crew was told of a move that was {story}, and no list of changes says so"

    first = lab.relief.commit(office, "booked", book={"keep": True, "needs": [lab.need("T-31", 2, 8)]})
    desk.commit(office, "booked", amend=move(first, "T-40"))
    tell(office, lab.relief)
    colleague.commit(office, "booked", amend=move(first, "T-31"))

    second = lab.crew.commit(camp, "booked", book={"keep": True, "needs": [lab.need("T-14", 2, 8)]})
    lab.settle()
    go_dark(lab)
    moved = desk.send(camp, "booked", amend=move(second, "T-22"))
    tell(camp, lab.crew)
    lab.rival.commit(office, "booked", book={"needs": [lab.need("T-22", 2, 8)]})
    lab.heal()
    require(final(lab, moved)["outcome"] == "rejected", "the move stands")
    verdict([fault(lab.relief, first, "then undone"), fault(lab.crew, second, "then rejected")], "the crews and dispatch are told")
