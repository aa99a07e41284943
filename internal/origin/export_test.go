package origin

// Extend lets a test forge what a thief could.
var Extend = extend
