package origin

// Extend lets a test forge what a thief could.
var Extend = extend

// LoneStart lets him begin one as a voter did at level 1.
var LoneStart = loneStart
